#include "net/bpf/ring_reader.h"

#include <sys/mman.h>
#include <unistd.h>

namespace stackbond {

RingReader::RingReader(int ring_descriptor, uint32_t ring_size)
    : page_size_(static_cast<size_t>(sysconf(_SC_PAGESIZE))),
      ring_size_(ring_size),
      consumer_page_(map_bpf_memory(ring_descriptor, 0, page_size_, PROT_READ | PROT_WRITE)),
      producer_pages_(map_bpf_memory(ring_descriptor, page_size_, page_size_ + 2 * size_t{ring_size}, PROT_READ)) {}

}  // namespace stackbond
