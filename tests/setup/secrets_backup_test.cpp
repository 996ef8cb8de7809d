#include "ctl/setup/secrets_backup.h"

#include <gmock/gmock.h>

#include "net/files.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

TEST(SecretsBackupTest, RejectsAWrongPassphraseAndAChangedFile) {
  const SecretFiles files{{"group.toml", "version = 1"}, {"secrets/identity.key", std::string("a\0secret", 8)}};
  const std::string passphrase = "a passphrase of the test";
  const std::string bytes = encrypt_secrets(files, passphrase);
  EXPECT_THAT(bytes, testing::Not(testing::HasSubstr("identity")));
  EXPECT_EQ(decrypt_secrets(bytes, passphrase), files);
  EXPECT_THROW(decrypt_secrets(bytes, passphrase + "."), std::invalid_argument);
  std::string changed = bytes;
  changed.back() ^= 1;
  for (const std::string& damaged : {changed, bytes.substr(0, 40), std::string()})
    EXPECT_THROW(decrypt_secrets(damaged, passphrase), std::invalid_argument);
}

TEST(SecretsBackupTest, RejectsAPathOutsideTheOutputDirectory) {
  EXPECT_THROW(decrypt_secrets(encrypt_secrets({{"secrets/../../key", ""}}, "passphrase"), "passphrase"),
               std::invalid_argument);
}

TEST(SecretsBackupTest, ReplacesNoOtherKey) {
  const TemporaryDirectory directory;
  const SecretFiles files{{"secrets/identity.key", "first"}};
  for (int count = 0; count < 2; ++count) write_secret_files(files, directory / "group");
  EXPECT_THROW(write_secret_files({{"secrets/group.key", ""}, {"secrets/identity.key", "second"}}, directory / "group"),
               std::runtime_error);
  EXPECT_EQ(read_secret_files(directory / "group"), files);
}

TEST(SecretsBackupTest, ReadsTheFirstLineAsThePassphraseUnlessItIsShort) {
  const TemporaryDirectory directory;
  write_file_atomically(directory / "passphrase", "sixteen letters.\r\ncomment\n");
  EXPECT_EQ(read_passphrase(directory / "passphrase"), "sixteen letters.");
  write_file_atomically(directory / "passphrase", "fifteen letters\ncomment\n");
  EXPECT_THROW(read_passphrase(directory / "passphrase"), std::invalid_argument);
}

}  // namespace
}  // namespace stackbond
