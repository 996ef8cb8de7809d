#pragma once

// X.509 certificates on P-256 for the ledger's mutual TLS. Every function throws std::runtime_error.

#include <string>

#include "base/address.h"

namespace stackbond {

// In PEM form.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

// Valid for 30 years.
CertifiedKey create_certificate_authority();

// Valid for 10 years, as a client and as a server at `address`.
CertifiedKey issue_host_certificate(const CertifiedKey& authority, const std::string& host_name,
                                    const IpAddress& address);

}  // namespace stackbond
