// Being moved: include responder/token_bucket.hpp.
#pragma once

#include "responder/token_bucket.hpp"
