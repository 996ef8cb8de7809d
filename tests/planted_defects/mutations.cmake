# Writes a copy of SOURCE_DIRECTORY/FILE to OUTPUT, with defects that is_planted() switches on.

file(READ ${SOURCE_DIRECTORY}/${FILE} text)

# Replaces the one occurrence of `original` in `file`. In `replacement`, @ stands for `original`.
function(mutate file original replacement)
  if(NOT file STREQUAL FILE)
    return()
  endif()
  string(FIND "${text}" "${original}" first_index)
  string(FIND "${text}" "${original}" last_index REVERSE)
  if(first_index EQUAL -1 OR NOT first_index EQUAL last_index)
    message(FATAL_ERROR "src/${file} must contain this text exactly once: ${original}\nUpdate ${CMAKE_CURRENT_LIST_FILE}.")
  endif()
  string(REPLACE "@" "${original}" replacement "${replacement}")
  string(REPLACE "${original}" "${replacement}" text "${text}")
  set(text "${text}" PARENT_SCOPE)
endfunction()

mutate(server/bundle_lifecycle.cpp "proposed.set_epoch(record.epoch() + 1)"
  "proposed.set_epoch(is_planted(Defect::epoch_not_raised) ? 1 : record.epoch() + 1)")

mutate(gateway/forwarding/forwarder_records.cpp "++counters_[GatewayCounter::stale_epoch_records];"
  "if (is_planted(Defect::no_fence)) { return shards_.front().fence.find_bundle(bundle_id); } @")
mutate(gateway/forwarding/forwarder_records.cpp "packet.sequence != bundle.expected_sequence" "!is_planted(Defect::no_fence) && @")

mutate(multilink/reassembler.cpp "number == window.get_begin()" "(is_planted(Defect::delivery_on_arrival) || @)")

mutate(wire/upstream_position.cpp "session_id != session_id_"
  "is_planted(Defect::position_reset_by_claim) || @")

mutate(multilink/reassembler.cpp "subspan(frame.offset)"
  "subspan(is_planted(Defect::wrong_fragment_offset) ? frame.offset / 2 : frame.offset)")

mutate(multilink/reassembler.cpp "if (number < window.get_begin()) return true;"
  "if (is_planted(Defect::skip_on_full_buffer) && !frame.is_payload && number > window.get_begin() + 1)
     advance_to(number, LossReason::passed);
   @")

mutate(accounting/term_summary.cpp "+= lost_count - unconfirmed_count;"
  "+= is_planted(Defect::owner_failure_not_counted) ? 0 : lost_count - unconfirmed_count;")

mutate(accounting/term_summary.cpp "subtract_settled_packets(packets, settled_count, corrections);"
  "subtract_settled_packets(packets, is_planted(Defect::delivered_counted_as_lost) ? 0 : settled_count, corrections);")

mutate(server/owned_bundle.cpp "TimePoint link_deadline = std::min("
  "if (is_planted(Defect::acknowledgement_before_delivery)) { link_->acknowledge_packets(*forwarded_below_, {}, now); } @")

mutate(server/session_admission.cpp "auto session = handshaker.create_session(request, get_addresses(record));"
  "static std::map<const Handshaker*, uint32_t> session_counts;
   auto session = handshaker.create_session(request, is_planted(Defect::server_local_addresses)
     ? SubscriberAddresses{0x64400002 + session_counts[&handshaker]++} : get_addresses(record));")

mutate(agent/agent_dial.cpp "Duration get_request_interval(Duration elapsed, bool has_term) {"
  "@ if (is_planted(Defect::slow_join_retry)) return 1500ms;")

mutate(group/failure_detector.cpp ">= silence_timeout" ">= (is_planted(Defect::slow_failure_detection) ? 4s : silence_timeout)")
mutate(server/request_router.cpp ">= timing::min_reported_stall"
  ">= (is_planted(Defect::slow_failure_detection) ? 4s : timing::min_reported_stall)")

mutate(server/handshaker.cpp "++refusals_[reason];" "if (is_planted(Defect::refusal_not_sent)) { return; } @")

mutate(gateway/shard/standby_role.cpp "std::max(silence_start"
  "@ + (is_planted(Defect::slow_takeover) ? 1200ms : 0ms) + (is_planted(Defect::very_slow_takeover) ? 2700ms : 0ms)")

mutate(gateway/counters/fence_report.cpp "output.set_delivered_bytes(counts.delivered_bytes);"
  "@ if (is_planted(Defect::half_of_bytes_billed)) output.set_delivered_bytes(output.delivered_bytes() / 2);
   if (is_planted(Defect::bytes_billed_twice)) output.set_delivered_bytes(output.delivered_bytes() * 2);
   if (is_planted(Defect::usage_reported_modulo)) output.set_delivered_bytes(output.delivered_bytes() % 7000);")

file(WRITE ${OUTPUT} "#include \"tests/planted_defects/defect.h\"\n${text}")
