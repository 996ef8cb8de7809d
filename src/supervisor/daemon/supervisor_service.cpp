#include "supervisor/daemon/supervisor_service.h"

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "base/bounded_file.h"
#include "ledger/etcd/member_ports.h"
#include "supervisor/member_files.h"

namespace stackbond::supervisor {
namespace {

// gRPC would keep a silent connection for two minutes.
constexpr int handshake_timeout_ms = 10'000;

// One call. gRPC requires that it deletes itself.
class Exchange final : public grpc::ServerGenericBidiReactor {
 public:
  explicit Exchange(const SupervisorService::RequestHandler& handle_request) : handle_request_(handle_request) {
    StartRead(&request_);
  }

 private:
  void OnReadDone(bool is_ok) override {
    Request request;
    if (!is_ok || !grpc::SerializationTraits<Request>::Deserialize(&request_, &request).ok()) {
      return Finish({grpc::INVALID_ARGUMENT, "malformed request"});
    }
    const grpc::Slice slice(handle_request_(request).SerializeAsString());
    response_ = grpc::ByteBuffer(&slice, 1);
    StartWriteAndFinish(&response_, {}, grpc::Status::OK);
  }

  void OnDone() override { delete this; }

  const SupervisorService::RequestHandler& handle_request_;
  grpc::ByteBuffer request_;
  grpc::ByteBuffer response_;
};

std::shared_ptr<grpc::ServerCredentials> load_server_credentials(const EtcdOptions& ledger) {
  grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = read_bounded_file(ledger.ca_file, max_config_file_size);
  options.pem_key_cert_pairs.push_back({read_bounded_file(ledger.key_file, max_config_file_size),
                                        read_bounded_file(ledger.certificate_file, max_config_file_size)});
  return grpc::SslServerCredentials(options);
}

}  // namespace

class SupervisorService::Impl final : private grpc::CallbackGenericService {
 public:
  Impl(const SupervisorConfig& config, RequestHandler handle_request) : handle_request_(std::move(handle_request)) {
    const std::string address = get_member_address(config.endpoint, Port::supervisor);
    grpc::ServerBuilder builder;
    builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
    builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, handshake_timeout_ms);
    builder.SetMaxReceiveMessageSize(max_usage_file_size);
    builder.AddListeningPort(address, load_server_credentials(config.ledger));
    builder.RegisterCallbackGenericService(this);
    server_ = builder.BuildAndStart();
    if (!server_)
      throw std::runtime_error("cannot listen on " + address +
                               ": it is not an address of this host or is in use, or the certificate is invalid");
  }

  ~Impl() override { server_->Shutdown(std::chrono::system_clock::now()); }

 private:
  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* /*context*/) override {
    return new Exchange(handle_request_);
  }

  RequestHandler handle_request_;
  std::unique_ptr<grpc::Server> server_;
};

SupervisorService::SupervisorService(const SupervisorConfig& config, RequestHandler handle_request)
    : impl_(std::make_unique<Impl>(config, std::move(handle_request))) {}

SupervisorService::~SupervisorService() = default;

}  // namespace stackbond::supervisor
