#pragma once

#include "frames/interface_guard.hpp"
