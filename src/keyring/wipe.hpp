// Keeps a keyring's text from outliving its use. The TOML parser, libcurl and OpenSSL copy it into buffers of
// their own, so a program wipes all memory as it frees it (journal/keyring.md). No packet path allocates.
#pragma once

namespace syntick {

// free(), after wiping the block.
void wipe_and_free(void* block);
// Makes libcurl and OpenSSL wipe what they free. Call it before either is used.
void wipe_library_memory();
// Wipes what the caller's callees have left on the stack.
void wipe_stack();

}  // namespace syntick
