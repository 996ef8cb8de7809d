#pragma once

#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

struct VersionedRecord {
  ledger::BundleRecord record;
  Revision revision = 0;
};

}  // namespace stackbond
