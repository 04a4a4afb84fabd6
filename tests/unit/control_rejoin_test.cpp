#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

#include "control/upgrade/rejoin.hpp"

namespace hover {
namespace {

using Trio = std::array<DiskReport, 3>;

constexpr Founding first_cluster{1, 77, 77};
constexpr Duration long_after = 1min;

DiskReport disk(Disk kind, uint64_t sequence, const Founding& cluster = first_cluster) {
  const LogEnd log{1, sequence};
  return {.member = {.disk = kind, .log = log},
          .position = {cluster, sequence, log},
          .intact = true,
          .term_record = {cluster}};
}

Trio numbered(Trio trio) {
  for (uint32_t member = 0; member < 3; ++member) {
    trio.at(member).member.address = {member + 1};
    trio.at(member).controllers = {{1}, {2}, {3}};
  }
  return trio;
}

// Every way that three disks can stand, with chains of three lengths.
std::vector<Trio> all_trios() {
  std::vector<DiskReport> disks = {{}};
  for (const Disk kind : {Disk::unproven, Disk::proven}) {
    for (const uint64_t sequence : {1, 2, 3}) disks.push_back(disk(kind, sequence));
  }
  std::vector<Trio> trios;
  for (const DiskReport& first : disks) {
    for (const DiskReport& second : disks) {
      for (const DiskReport& third : disks) trios.push_back(numbered({first, second, third}));
    }
  }
  return trios;
}

// Bit i of `present`: that controller answers.
Reports seen_by(const Trio& trio, size_t member, unsigned present = 7) {
  Reports reports = {trio.at(member)};
  for (size_t other = 0; other < 3; ++other) {
    if (other != member && (present >> other & 1) != 0) reports.push_back(trio.at(other));
  }
  return reports;
}

Start choice(const Trio& trio, size_t member, unsigned present = 7, Duration waited = long_after) {
  return choose_start(seen_by(trio, member, present), waited);
}

void take_up(DiskReport& report, const TermRecord& term_record) {
  report.member = {.address = report.member.address, .disk = Disk::proven, .founding = true};
  report.position = term_record.origin;
  report.term_record = term_record;
}

TEST(Rejoin, DoubtfulDiskNeverVotesInItsOldCluster) {
  for (const Trio& trio : all_trios()) {
    for (unsigned present = 0; present < 8; ++present) {
      for (const Duration waited : {Duration{}, long_after}) {
        EXPECT_TRUE(choice(trio, 0, present, waited) != Start::resume || trio[0].member.disk == Disk::proven);
      }
    }
  }
}

TEST(Rejoin, FoundingNeedsEveryDiskOrTwoProvenOnesAndBeginsWithTheLongestChain) {
  for (const Trio& trio : all_trios()) {
    for (const unsigned present : {1, 3, 5, 7}) {
      const Reports reports = seen_by(trio, 0, present);
      const auto proven = std::ranges::count(reports, Disk::proven, [](const auto& one) { return one.member.disk; });
      EXPECT_EQ(choice(trio, 0, present) == Start::found, present == 7 || proven == 2);
      const TermRecord term_record = draw_term_record(reports, 5);
      for (const DiskReport& one : reports) {
        EXPECT_GE(term_record.origin.sequence, one.position.sequence);
        EXPECT_GT(term_record.cluster, one.term_record.cluster);
      }
    }
  }
}

TEST(Rejoin, ThreeControllersThatAnswerAlwaysMeetInOneCluster) {
  for (Trio trio : all_trios()) {
    const auto count = [&](Disk kind) {
      return std::ranges::count(trio, kind, [](auto& one) { return one.member.disk; });
    };
    EXPECT_EQ(choice(trio, 0, 7, 0s) == Start::found, count(Disk::proven) < 2) << "two proven disks get their chance";
    EXPECT_NE(choice(trio, 1, 7, 0s), Start::found);
    const TermRecord term_record = draw_term_record(seen_by(trio, 0), 5);
    EXPECT_EQ(term_record.lossy, count(Disk::empty) == 2);
    take_up(trio[0], term_record);
    EXPECT_EQ(choice(trio, 0, 7, 0s), Start::resume);
    EXPECT_EQ(choice(trio, 1, 7, 0s), Start::follow);
    EXPECT_EQ(choice(trio, 2, 7, 0s), Start::follow);
  }
}

TEST(Rejoin, FoundingThatTheOldClusterHasOvertakenIsNotFollowed) {
  Trio trio = numbered({disk(Disk::proven, 3), disk(Disk::proven, 3), disk(Disk::proven, 3)});
  take_up(trio[0], draw_term_record(seen_by(trio, 0), 5));
  trio[1].position.sequence = 4;
  trio[2] = numbered({})[2];
  EXPECT_FALSE(open_term_record(seen_by(trio, 1)));
  EXPECT_FALSE(open_term_record(seen_by(trio, 2)));
  EXPECT_EQ(choice(trio, 2, 0b101), Start::wait) << "nor by one that has forgotten, without the disk that remembers";
  EXPECT_EQ(draw_term_record(seen_by(trio, 0), 6).origin.sequence, 4);
}

TEST(Rejoin, LaterClusterOutranksALongerChain) {
  const Trio trio = numbered({disk(Disk::unproven, 90), disk(Disk::unproven, 2, {2, 5, 77}), disk(Disk::unproven, 90)});
  EXPECT_EQ(draw_term_record(seen_by(trio, 0), 6).origin.sequence, 2);
}

TEST(Rejoin, LineBegunWithoutOneControllerOutranksWhatThatOneComesBackWith) {
  const Founding blind = draw_term_record(seen_by(numbered({}), 0, 0b011), 5).cluster;
  const Trio trio = numbered({DiskReport{}, disk(Disk::unproven, 2, blind), disk(Disk::proven, 90, {40, 9, 77})});
  EXPECT_EQ(draw_term_record(seen_by(trio, 0), 6).origin.sequence, 2);
}

TEST(Rejoin, NothingIsFoundedBesideAQuorumOrAmongDifferentListsOfControllers) {
  Trio trio = numbered({});
  trio[1].in_quorum = true;
  EXPECT_EQ(choice(trio, 0), Start::wait);
  trio = numbered({});
  trio[1].controllers.back() = {4};
  EXPECT_EQ(choice(trio, 0), Start::wait);
}

TEST(Rejoin, FoundingWithoutOneControllerTakesBootstrapOnBothOthers) {
  Trio trio = numbered({});
  trio[0].member.bootstrap = true;
  EXPECT_EQ(choice(trio, 0, 0b001), Start::wait);
  EXPECT_EQ(choice(trio, 0, 0b011), Start::wait);
  trio[1].member.bootstrap = true;
  EXPECT_EQ(choice(trio, 0, 0b011), Start::found);
  trio[1].position.sequence = 1;
  EXPECT_EQ(choice(trio, 0, 0b011), Start::wait);
}

TEST(Rejoin, BesideAQuorumOnlyAProvenDiskKeepsItsIdentity) {
  const auto start = [](const DiskReport& self, EtcdSeat seat) { return choose_start(self, first_cluster, seat, 0s); };
  EXPECT_EQ(start(disk(Disk::proven, 1), EtcdSeat::mine), Start::resume);
  EXPECT_EQ(start(disk(Disk::proven, 1), EtcdSeat::none), Start::rejoin);
  EXPECT_EQ(start(disk(Disk::unproven, 1), EtcdSeat::mine), Start::rejoin);
  EXPECT_EQ(start(disk(Disk::unproven, 1), EtcdSeat::unused), Start::rejoin);
  EXPECT_EQ(start({.member = {.bootstrap = true}}, EtcdSeat::none), Start::rejoin);
  EXPECT_EQ(start({.member = {.disk = Disk::proven, .failing = true}}, EtcdSeat::mine), Start::rejoin);
  EXPECT_EQ(start({}, EtcdSeat::unused), Start::follow);
  EXPECT_EQ(start(disk(Disk::proven, 9, Founding{}), EtcdSeat::unused), Start::follow);
}

}  // namespace
}  // namespace hover
