#include "ledger/etcd/watch_stream.h"

#include <deque>

namespace stackbond::etcd {

using etcdserverpb::WatchRequest;
using etcdserverpb::WatchResponse;

// gRPC allows one pending read and one pending write. Starting the call counts as a write.
struct WatchStream::Call : CallState, std::enable_shared_from_this<Call> {
  std::unique_ptr<grpc::ClientAsyncReaderWriter<WatchRequest, WatchResponse>> stream;
  ResponseHandler handle_response;
  CloseHandler handle_close;
  std::deque<WatchRequest> requests;
  bool can_write = false;
  bool is_closing = false;
  WatchResponse response;
  grpc::Status status;

  void* make_tag(void (Call::*handler)(bool)) {
    return RpcLoop::make_tag(shared_from_this(), std::bind_front(handler, this));
  }

  void handle_start(bool is_ok) {
    handle_write(is_ok);
    stream->Read(&response, make_tag(&Call::handle_read));
  }

  // After a failed write the pending read fails too, and reports the status.
  void handle_write(bool is_ok) {
    can_write = is_ok;
    write_next_request();
  }

  void write_next_request() {
    if (!can_write || is_closing || requests.empty()) return;
    can_write = false;
    stream->Write(requests.front(), make_tag(&Call::handle_write));
    requests.pop_front();
  }

  void handle_read(bool is_ok) {
    if (!is_ok) {
      is_closing = true;
      return stream->Finish(&status, make_tag(&Call::handle_finish));
    }
    handle_response(response);
    if (!is_abandoned) stream->Read(&response, make_tag(&Call::handle_read));
  }

  void handle_finish(bool) { handle_close(status); }
};

WatchStream::WatchStream(RpcLoop& loop, const Channel& channel, ResponseHandler handle_response,
                         CloseHandler handle_close)
    : call_(std::make_shared<Call>()), handle_(call_.get(), CallCanceller{call_}) {
  call_->handle_response = std::move(handle_response);
  call_->handle_close = std::move(handle_close);
  call_->stream = grpc::TemplatedGenericStub<WatchRequest, WatchResponse>(channel).PrepareCall(
      &call_->context, "/etcdserverpb.Watch/Watch", loop.get_queue());
  call_->stream->StartCall(call_->make_tag(&Call::handle_start));
}

void WatchStream::send_request(WatchRequest request) {
  call_->requests.push_back(std::move(request));
  call_->write_next_request();
}

}  // namespace stackbond::etcd
