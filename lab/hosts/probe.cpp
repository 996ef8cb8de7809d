#include "lab/hosts/probe.h"

#include <spdlog/spdlog.h>

#include "lab/deployment/configuration.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t first_probe_port = 4710;

SocketAddress get_probe_address(const HostRun& run, HostId id) {
  const auto port = static_cast<uint16_t>(first_probe_port + to_underlying(id.role));
  if (id.role == HostRole::server) return get_server_address(run.deployment, id.index, port);
  return {run.get_address(id), id.role == HostRole::sites ? uint16_t{0} : port};
}

}  // namespace

ProbeSocket::ProbeSocket(const HostRun& run, Handler handle_probe)
    : run_(run),
      handle_probe_(std::move(handle_probe)),
      socket_({.local_address = get_probe_address(run, run.options.id)}) {
  loop_.add_descriptor(socket_.get_descriptor(), [this] {
    for (const ReceivedDatagram& datagram : receiver_.receive_batch(socket_)) handle_datagram(datagram);
  });
}

void ProbeSocket::send_request(HostId destination, Probe probe) {
  probe.send_time_us = read_monotonic_clock().time_since_epoch().count();
  send_probe(get_probe_address(run_, destination), probe);
}

void ProbeSocket::handle_datagram(const ReceivedDatagram& datagram) {
  std::optional<Probe> probe = decode_from_bytes<Probe>(datagram.payload);
  if (!probe) return;
  if (probe->fingerprint != run_.fingerprint) {
    if (!std::exchange(has_logged_mismatch_, true)) {
      spdlog::warn("ignoring {}, which has another scenario, other options, other keys or another host list",
                   datagram.path.remote.to_string());
    }
    return;
  }
  if (probe->index >= run_.get_addresses(probe->role).size()) return;
  handle_probe_(*probe);
  if (!std::exchange(probe->is_reply, true)) send_probe(datagram.path.remote, *probe);
}

void ProbeSocket::send_probe(const SocketAddress& destination, Probe probe) {
  probe.fingerprint = run_.fingerprint;
  probe.role = run_.options.id.role;
  probe.index = static_cast<uint16_t>(run_.options.id.index);
  sender_.send_datagram({.remote = destination}, encode_to_bytes(probe));
  sender_.flush();
}

}  // namespace stackbond::lab
