#pragma once

// One file with everything that `init` needs to write the same keys again, encrypted under a passphrase.

#include <filesystem>
#include <map>
#include <string>

namespace stackbond {

// Contents by path, relative to the output directory of `init`.
using SecretFiles = std::map<std::string, std::string>;

// Returns the file's first line. Throws std::invalid_argument if that is too short, or std::runtime_error.
std::string read_passphrase(const std::filesystem::path& path);

// Derives the key with Argon2id, which takes about a second and 256 MiB. Throws std::runtime_error.
std::string encrypt_secrets(const SecretFiles& files, const std::string& passphrase);
// Throws std::invalid_argument for a wrong passphrase or changed bytes.
SecretFiles decrypt_secrets(const std::string& bytes, const std::string& passphrase);

// Returns the files in `output_directory`/secrets. Throws std::runtime_error.
SecretFiles read_secret_files(const std::filesystem::path& output_directory);
// Changes nothing, and throws std::runtime_error, if one of `files` exists with other contents.
void write_secret_files(const SecretFiles& files, const std::filesystem::path& output_directory);

}  // namespace stackbond
