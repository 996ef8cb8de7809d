#pragma once

#include "monitoring/monitoring_service.h"
#include "net/message_queue.h"
#include "server/channel_quota.h"
#include "server/server_options.h"

namespace stackbond {

// Applies reloaded values of max_bundles, max_channels and seed_bid on the control thread, which alone reads these
// options. They affect admission only, so no bundle or channel is dropped.
class LimitReloader {
 public:
  LimitReloader(EventLoop& control_loop, ServerOptions& options, ChannelQuota& channel_quota);

  // The result must not outlive this object.
  MonitoredProcess describe_process();

 private:
  ReloadedConfig read_config(const ConfigFile& file);

  ServerOptions& options_;
  bool is_forward_only_;
  MessageQueue<ServerOptions> reloaded_options_;
};

}  // namespace stackbond
