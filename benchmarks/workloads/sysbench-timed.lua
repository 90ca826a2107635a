-- Runs oltp_read_write, and appends each transaction's commit time to a file. With a rate, its scheduled time follows.
-- sysbench itself reports only whole seconds, in which random arrivals cannot be told from a stall.
require("oltp_read_write")
local ffi = require("ffi")
ffi.cdef([[
  int clock_gettime(int clock, long *time);
  int usleep(unsigned int microseconds);
]])

sysbench.cmdline.options.arrival_rate = { "Transactions per second of all threads, or 0 for a closed loop", 0 }
sysbench.cmdline.options.times_path = { "The output file", "times" }

local CLOCK_REALTIME = 0
local run_transaction = event
local times_file, scheduled_time

local function read_clock()
  local time = ffi.new("long[2]")
  ffi.C.clock_gettime(CLOCK_REALTIME, time)
  return tonumber(time[0]) + tonumber(time[1]) / 1e9
end

-- All threads compute the same Poisson arrivals, and take them in rotation.
local function advance_schedule(arrival_count)
  for _ = 1, sysbench.opt.arrival_rate > 0 and arrival_count or 0 do
    scheduled_time = scheduled_time - math.log(1 - math.random()) / sysbench.opt.arrival_rate
  end
end

-- After a deadlock, sysbench calls it again for the same arrival.
function event()
  if not times_file then
    times_file = assert(io.open(sysbench.opt.times_path, "a"))
    times_file:setvbuf("line")
    math.randomseed(sysbench.opt.arrival_rate)
    scheduled_time = read_clock()
    advance_schedule(sysbench.tid + 1)
  end
  ffi.C.usleep(math.max(scheduled_time - read_clock(), 0) * 1e6)
  run_transaction()
  times_file:write(string.format(sysbench.opt.arrival_rate > 0 and "%.6f %.6f\n" or "%.6f\n", read_clock(), scheduled_time))
  advance_schedule(sysbench.opt.threads)
end
