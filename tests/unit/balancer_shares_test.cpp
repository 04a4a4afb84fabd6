// ShareKeeper in a model of a pool, where the hash sends each backend more or less than its share.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "balancer/placement/shares.hpp"
#include "os/files.hpp"
#include "unit/known_issue.hpp"

namespace hover {
namespace {

class Pool {
 public:
  // Weights are 1 and 2 in turn. A unit of weight is due `per_second` connections.
  Pool(size_t size, double per_second, Duration round)
      : skews(size, 1),
        finished_shares(size, 1),
        opened(size),
        answered_(size),
        per_second_(per_second),
        round_(round) {
    for (size_t id = 0; id < size; ++id) {
      backends_.push_back({.id = backend_id(id)});
      backends_.back().weight = 1 + id % 2;
      tables_.open_doors[id].set(1);
      weights_.push_back(backends_.back().weight);
    }
  }

  void run_for(Duration time) {
    constexpr Duration step = 200ms;
    std::discrete_distribution<size_t> by_weight(weights_.begin(), weights_.end());
    for (const Instant end = now_ + time; now_ < end; now_ += step) {
      for (size_t id = 0; id < backends_.size(); ++id) {
        const double mean = per_second_ * weights_[id] * skews[id] * (step / 1.0s);
        for (int syns = std::poisson_distribution(mean)(random_); syns > 0; --syns) {
          size_t taker = id;
          if (random_() % 256 < tables_.surplus[id].get()) {
            while (taker == id) taker = by_weight(random_);
            ++passed_on;
          }
          take_syn(taker);
        }
        if ((now_.time_since_epoch() / step + id) % (round_ / step) == 0)
          keeper_.note_opened(backend_id(id), opened[id], answered_[id], now_);
      }
      keeper_.tick(backends_, round_, now_);
    }
  }

  [[nodiscard]] double worst_error() const {
    const double per_weight = std::reduce(opened.begin(), opened.end()) / std::reduce(weights_.begin(), weights_.end());
    double worst = 0;
    for (size_t id = 0; id < opened.size(); ++id)
      worst = std::max(worst, std::abs(opened[id] / (per_weight * weights_[id]) - 1));
    return worst;
  }

  std::vector<double> skews;
  std::vector<double> finished_shares;
  std::vector<uint32_t> opened;
  bool answers_lost_syns = false;
  size_t passed_on = 0;

 private:
  void take_syn(size_t taker) {
    const bool finishes = std::bernoulli_distribution(finished_shares[taker])(random_);
    opened[taker] += finishes ? 1 : 0;
    answered_[taker] += finishes || answers_lost_syns ? 1 : 0;
  }

  std::vector<uint32_t> answered_;
  double per_second_;
  Duration round_;
  std::vector<Backend> backends_;
  std::vector<double> weights_;
  Mapping memory_{sizeof(Tables)};
  Tables& tables_ = *reinterpret_cast<Tables*>(memory_.bytes().data());
  ShareKeeper keeper_{tables_};
  Instant now_ = Instant{} + 1h;
  std::mt19937_64 random_{1};
};

TEST(Shares, AFairHashIsLeftAlone) {
  for (const auto& [size, per_second, round] :
       {std::tuple<size_t, double, Duration>{8, 50, 400ms}, {8, 2'000, 1200ms}, {600, 3, 2400ms}}) {
    Pool pool(size, per_second, round);
    pool.run_for(2min);
    EXPECT_EQ(pool.passed_on, 0) << size << " backends at " << per_second;
  }
}

TEST(Shares, BackendsThatTheHashFavoursOrStarvesEndWithinTheirShares) {
  for (const auto& [size, per_second, round, time] : {std::tuple<size_t, double, Duration, Duration>{2, 50, 400ms, 50s},
                                                      {8, 50, 400ms, 50s},
                                                      {8, 1'000, 2400ms, 2min},
                                                      {300, 4, 1200ms, 625s}}) {
    Pool pool(size, per_second, round);
    for (size_t id = 0; id < size; ++id) pool.skews[id] = std::array{0.85, 1.15, 1.0, 0.85, 1.15}.at(id % 5);
    pool.run_for(time);
    RecordProperty(std::to_string(size) + "_at_" + std::to_string(std::lround(per_second)),
                   std::to_string(pool.worst_error()));
    EXPECT_LT(pool.worst_error(), 0.06) << size << " backends at " << per_second;
  }
}

// As when clients use a few dozen 5-tuples for each backend.
TEST(Shares, ABackendThatTheHashStarvesByAThirdEndsWithinItsShare) {
  Pool pool(8, 50, 400ms);
  pool.skews[1] = 0.67;
  pool.run_for(2min);
  RecordProperty("worst_error", std::to_string(pool.worst_error()));
  EXPECT_LT(pool.worst_error(), 0.1);
}

TEST(Shares, OneStarvedBackendAmongManyIsNoticed) {
  Pool pool(600, 50, 1200ms);
  pool.skews[0] = 0.87;
  pool.run_for(60s);
  EXPECT_GT(pool.passed_on, 0);
}

TEST(Shares, ABackendThatLosesItsSynsIsSentNoMoreForThat) {
  for (const double finished_share : {0.0, 0.5}) {
    Pool pool(8, 50, 400ms);
    pool.finished_shares[1] = finished_share;
    pool.run_for(2min);
    EXPECT_EQ(pool.passed_on, 0) << finished_share;
  }
}

// Some SYNs are passed on before it has fallen far enough behind.
TEST(Shares, OneThatAnswersThemAllAndFinishesTwoInThreeIsNotHelped) {
  Pool pool(8, 50, 400ms);
  pool.answers_lost_syns = true;
  pool.finished_shares[1] = 0.67;
  pool.run_for(2min);
  EXPECT_GT(pool.worst_error(), 0.25);
}

TEST(Shares, ABackendThatTheHashStarvesByHalfEndsWithinItsShare) {
  Pool pool(8, 50, 400ms);
  pool.skews[1] = 0.5;
  pool.run_for(2min);
  KNOWN_ISSUE("Shares", EXPECT_LT(pool.worst_error(), 0.1));
}

TEST(Shares, CorrectingStopsOnceTheHashIsFairAgain) {
  Pool pool(8, 50, 400ms);
  pool.skews[1] = 1.2;
  pool.run_for(1min);
  pool.skews[1] = 1;
  pool.run_for(6min);
  ASSERT_GT(std::exchange(pool.passed_on, 0), 0);
  pool.run_for(1min);
  EXPECT_EQ(pool.passed_on, 0);
}

}  // namespace
}  // namespace hover
