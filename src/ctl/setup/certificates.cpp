#include "ctl/setup/certificates.h"

#include <fmt/core.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "crypto/keys.h"

namespace stackbond {
namespace {

constexpr long seconds_per_day = 86'400;

template <typename T>
T check_openssl(T result) {
  if (!result)
    throw std::runtime_error(
        fmt::format("cannot create a certificate: {}", ERR_error_string(ERR_get_error(), nullptr)));
  return result;
}

template <typename T, typename Deleter>
std::unique_ptr<T, Deleter> own_object(T* object, Deleter deleter) {
  return {check_openssl(object), deleter};
}

template <typename Writer>
std::string write_pem(Writer write_object) {
  const auto buffer = own_object(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(write_object(buffer.get()));
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<size_t>(size)};
}

auto open_pem(const std::string& text) {
  return own_object(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
}

struct CertificateRequest {
  std::string common_name;
  long validity_years = 0;
  std::vector<std::pair<int, std::string>> extensions;
  // Both are null for a self-signed certificate.
  X509* issuer = nullptr;
  EVP_PKEY* issuer_key = nullptr;
};

CertifiedKey create_certified_key(const CertificateRequest& request) {
  const auto key = own_object(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const auto owner = own_object(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509* issuer = request.issuer != nullptr ? request.issuer : certificate;
  check_openssl(X509_set_version(certificate, X509_VERSION_3));
  check_openssl(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), SystemRandom().generate_uint64() | 1));
  // The earlier start allows for a host whose clock is behind.
  check_openssl(X509_gmtime_adj(X509_getm_notBefore(certificate), -seconds_per_day));
  check_openssl(X509_gmtime_adj(X509_getm_notAfter(certificate), request.validity_years * 365 * seconds_per_day));
  check_openssl(X509_set_pubkey(certificate, key.get()));
  const ByteView name = view_bytes(request.common_name);
  check_openssl(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                                           name.data(), static_cast<int>(name.size()), -1, 0));
  check_openssl(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [type, value] : request.extensions) {
    const auto extension = own_object(X509V3_EXT_conf_nid(nullptr, &context, type, value.c_str()), X509_EXTENSION_free);
    check_openssl(X509_add_ext(certificate, extension.get(), -1));
  }
  check_openssl(X509_sign(certificate, request.issuer_key != nullptr ? request.issuer_key : key.get(), EVP_sha256()));
  return {write_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }), write_pem([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace

CertifiedKey create_certificate_authority() {
  return create_certified_key({.common_name = "stackbond ledger authority",
                               .validity_years = 30,
                               .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                              {NID_key_usage, "critical,keyCertSign"},
                                              {NID_subject_key_identifier, "hash"}}});
}

CertifiedKey issue_host_certificate(const CertifiedKey& authority, const std::string& host_name,
                                    const IpAddress& address) {
  const auto issuer =
      own_object(PEM_read_bio_X509(open_pem(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const auto issuer_key = own_object(
      PEM_read_bio_PrivateKey(open_pem(authority.private_key).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  check_openssl(X509_check_private_key(issuer.get(), issuer_key.get()));
  return create_certified_key({.common_name = host_name,
                               .validity_years = 10,
                               .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                              {NID_key_usage, "critical,digitalSignature"},
                                              {NID_ext_key_usage, "serverAuth,clientAuth"},
                                              {NID_authority_key_identifier, "keyid"},
                                              {NID_subject_alt_name, "IP:" + address.to_string()}},
                               .issuer = issuer.get(),
                               .issuer_key = issuer_key.get()});
}

}  // namespace stackbond
