#pragma once

// Runs the control plane of server 1 against scripted peers, a scripted worker and a scripted site, for one bundle.
//
// The configuration is `servers=N coordinators=A,B seed=SEED_BID`. Each step is a command and the outputs that it must
// cause, separated by ", ". A command is a verb with KEY=VALUE arguments; transcript.cpp has one function for each. An
// output that follows its command by some time starts with that time, as in "+50 award->3". Heartbeats, bid requests
// and acknowledgements are answered automatically and are no outputs.

#include <string>
#include <string_view>
#include <vector>

namespace stackbond {

struct TranscriptStep {
  TranscriptStep(std::string_view command_text, std::string_view expected_text = {})
      : command(command_text), expected_outputs(expected_text) {}

  std::string command;
  std::string expected_outputs;
};

void expect_transcript(std::string_view configuration, const std::vector<TranscriptStep>& steps);

}  // namespace stackbond
