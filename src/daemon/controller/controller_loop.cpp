#include "daemon/controller/controller_loop.hpp"

#include <spdlog/spdlog.h>

#include "daemon/role_metrics.hpp"
#include "fleet/set/endpoint_names.hpp"
#include "os/files.hpp"

namespace hover {

ControllerLoop::ControllerLoop(const Controller::Options& options, Controller::Store store, const UdpSocket& socket,
                               const std::filesystem::path& state_dir)
    : signed_with_path_(state_dir / "signed-with"),
      signed_with_(read_file(signed_with_path_, size_t{1} << 20).value_or(Bytes{})),
      controller_(options, now(), std::move(store)),
      saved_observations_(state_dir / "recollection", controller_),
      in_file_(settings_in(options.fleet)),
      socket_(socket),
      metrics_("controller", options.address, options.keys),
      in_force_(controller_.settings()) {
  if (!signed_with_.empty()) controller_.recall_signature(signed_with_);
}

void ControllerLoop::set_keys(const NodeKeys& keys, const SigningKey& signing) {
  controller_.set_keys(keys, signing, now());
  metrics_.set_keys(keys);
}

Service ControllerLoop::service() const {
  const std::scoped_lock lock(mutex_);
  return in_force_.service;
}

SharedServices ControllerLoop::services() const {
  const std::scoped_lock lock(mutex_);
  return in_force_.services;
}

void ControllerLoop::notice_settings() {
  const SharedSet& set = controller_.set();
  if (!set || set->set.settings.changed_at == settings_changed_at_) return;
  settings_changed_at_ = set->set.settings.changed_at;
  const std::optional<ServiceSettings>& in_set = set->service;
  if (!in_set && !in_file_) spdlog::warn("the service has no address or port; give them with `hover settings`");
  if (const std::string difference = in_set && in_file_ ? describe_difference(*in_file_, *in_set) : "";
      !difference.empty()) {
    spdlog::info("the set's settings are in force, not fleet.toml's: {}; `hover settings` changes them", difference);
  }
  const std::scoped_lock lock(mutex_);
  in_force_ = controller_.settings();
}

// If the write fails, the next start at worst has the set signed once more.
void ControllerLoop::note_signature() {
  if (signed_with_ == controller_.signed_with()) return;
  signed_with_ = controller_.signed_with();
  try {
    replace_file(signed_with_path_, signed_with_);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
}

void ControllerLoop::post(Job job) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  doorbell_.ring();
}

void ControllerLoop::ask(Question question, Reader reader) {
  post([this, question = std::move(question), reader = std::move(reader)](Controller& controller, Instant time) {
    readers_[++last_ticket_] = reader;
    question(controller, last_ticket_, time);
  });
}

Signals::Request ControllerLoop::run(const Signals& signals, ReplicaHost& store) {
  while (true) {
    const unsigned ready = wait_readable({signals.fd(), doorbell_.fd(), socket_.fd()}, Controller::tick_interval);
    if (const auto request = (ready & 1) != 0 ? signals.take() : std::nullopt) return *request;
    turn(store);
    metrics_.answer([&](Metrics& metrics) { describe(metrics, controller_, now()); });
  }
}

void ControllerLoop::turn(ReplicaHost& store) {
  std::vector<Job> jobs;
  {
    const std::scoped_lock lock(mutex_);
    jobs.swap(jobs_);
    if (!jobs.empty()) doorbell_.clear();
  }
  const size_t count = incoming_.receive(socket_);
  const Instant time = now();  // No earlier, or a stall would be added to the age of a drain that a message tells of.
  for (const Job& job : jobs) job(controller_, time);
  for (size_t i = 0; i < count; ++i) controller_.handle_message(incoming_.source(i), incoming_.bytes(i), time);
  if (witness_) witness_->tend(controller_.eviction(), time);
  controller_.tick(time);
  store.serve(controller_, time);
  notice_settings();
  note_signature();
  saved_observations_.tend(time);
  if (time >= news_at_) {
    news_at_ = time + 1s;
    for (const std::string& line : controller_.take_news())
      spdlog::info("{}", name_endpoints(line, controller_.set().get()));
  }

  // The balancers' copy leaves before the acknowledgement does.
  outgoing_.send(controller_.take_datagrams());
  for (Controller::Answer& answer : controller_.take_answers()) {
    const Reader reader = std::move(readers_.extract(answer.ticket).mapped());
    reader(controller_, std::move(answer), time);
  }
}

}  // namespace hover
