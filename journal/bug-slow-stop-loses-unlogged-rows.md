# A slow clean stop lost its unlogged rows

**Found by** CI: `branch_deleted_during_route_change_keeps_unlogged_rows` failed once after 130 s, without its message. It usually took 63 s, and has a timeout of 120 s.

**Symptom.** That failure did not repeat. At a load average of 150, four runs needed 90 s until their check: 20 s for the upload of 5 MB, and 14 s for the download.
So a slower object store gives either the timeout or the first loss below. The other two were read from the same code. Each has a case that fails on the earlier build.

|Cause|Fix|Case|
|---|---|---|
|A route change fenced a deleted branch's server after 30 s of uploads|It needs no fence once the shutdown checkpoint has begun, because every session has ended. It no longer waits for the upload either|`route_change_does_not_interrupt_slow_stop_of_deleted_branch`|
|`StopCompute` began a stop that saves nothing, if the agent had not seen the deletion within 1 s|Controllers send `StopComputeCleanly`|`deletion_keeps_unlogged_rows_when_agent_hears_of_it_late`|
|One missed reply of the agent fenced the upload|A server that has reported its stop is fenced after 8 s of silence|`reset_waits_for_slow_stop_of_swapped_server`|
|Each file was an object, and 200 empty tables have 1,000 files|Files of up to 128 kB share objects of up to 2 MB|The first case of this page|

**Rejected without a trial.** More concurrent requests. They hide the latency, but not the store's work for each object, which was about half of the time.

**Cost.** The snapshot has a new field, which is written only once the metadata format has advanced. A deletion or reset waits 8 s longer for a host that fails during the stop.
