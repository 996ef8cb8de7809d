#pragma once

#include <CLI/CLI.hpp>

namespace stackbond {

// Adds `enrol TOKEN`, which registers a new key with the group and writes site.key and agent.toml. It throws
// std::runtime_error if the group refuses or does not answer.
void add_enrolment_command(CLI::App& parser);

}  // namespace stackbond
