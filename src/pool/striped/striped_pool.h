// One pool over several memory servers, its members. pool/striped/striped_layout.h gives each
// byte's member.
//
// A batch keeps the invariants of pool/pool.h, with three exceptions in the striped region:
// 1. It allows only kRead and kWrite, and the accesses to different members are not ordered.
// 2. A kWrite may run before earlier loads, comparisons and fences, and although one of them fails.
//    No caller depends on that order: it may pause after a comparison, so it must own the bytes
//    that it writes anyway. A kWrite never passes a kStore or kCas, in either direction. After
//    reconnect(), no commit may refer to the bytes of an earlier batch: their member may lack them.
// 3. A kRead may run after later operations, unless they change a word. It never
//    returns the bytes of a writer that had seen a later state of member 0 than they did.
//
// R3 needs no more than exception 3 gives: a block is overwritten only by a writer that has seen it
// freed. Each stripe has a version word. A writer raises it to its latest position of member 0, and
// then writes. A reader notes its own latest position P, sends both batches, and loads the version
// after the bytes. If the block was freed after the comparison, then its next writer has seen a
// position above P, and so the version exceeds P. The reader then repeats the batch of member 0.
//
// R10 and R11: reconnect() and revoke_incarnation() return only when they hold for every member.
#pragma once

#include <vector>

#include "common/os/environment.h"
#include "pool/striped/striped_layout.h"

namespace poolfs {

// Each of `members` is a pool behind one memory server. Fails as read_stripe_geometry() does, and
// with ESTALE if a member lacks a batch on which another depends.
Result<std::shared_ptr<Pool>> open_striped_pool(std::string location,
                                                std::vector<std::shared_ptr<Pool>> members);
// The same for a known `geometry`. Sends nothing.
std::shared_ptr<Pool> make_striped_pool(std::string location, const StripeGeometry& geometry,
                                        std::vector<std::shared_ptr<Pool>> members,
                                        Environment& environment);

}  // namespace poolfs
