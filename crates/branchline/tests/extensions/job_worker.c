/*
 * A job scheduler for shared_preload_libraries. Its background worker runs job_worker.statement, unless that is empty,
 * at its start and then every job_worker.interval. A reload changes these settings, and job_worker.mode:
 *
 * spi      The worker runs the statement in its own transaction. An error ends it, and it restarts after 1 s.
 * libpq    The worker sends the statement through a connection to job_worker.connection.
 * dynamic  The worker starts another worker for each run.
 *
 * CREATE FUNCTION run_in_worker(statement text) RETURNS void LANGUAGE c AS 'PATH' lets a client start such a worker.
 */

#include "postgres.h"

#include <dlfcn.h>

#include "access/xact.h"
#include "executor/spi.h"
#include "fmgr.h"
#include "libpq-fe.h"
#include "miscadmin.h"
#include "pgstat.h"
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "postmaster/postmaster.h"
#include "storage/latch.h"
#include "tcop/tcopprot.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/snapmgr.h"

PG_MODULE_MAGIC;

/* libpqwalreceiver loads the installation's libpq, so this library needs no linker flags. */
#define LIBPQ(name) ((__typeof__(name) *) dlsym(RTLD_DEFAULT, #name))

enum { MODE_SPI, MODE_LIBPQ, MODE_DYNAMIC };

static const struct config_enum_entry mode_names[] = {
    {"spi", MODE_SPI}, {"libpq", MODE_LIBPQ}, {"dynamic", MODE_DYNAMIC}, {NULL}};
static char *job_statement, *database_name, *connection_string;
static int interval_ms, mode;

static BackgroundWorker build_worker(const char *function_name, int restart_seconds) {
    BackgroundWorker worker = {
        .bgw_name = "job_worker",
        .bgw_type = "job_worker",
        .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
        .bgw_start_time = BgWorkerStart_RecoveryFinished,
        .bgw_restart_time = restart_seconds,
    };
    Dl_info library;

    dladdr(mode_names, &library);
    strlcpy(worker.bgw_library_name, library.dli_fname, sizeof(worker.bgw_library_name));
    strlcpy(worker.bgw_function_name, function_name, sizeof(worker.bgw_function_name));
    return worker;
}

static void initialize_worker(void) {
    pqsignal(SIGHUP, SignalHandlerForConfigReload);
    pqsignal(SIGTERM, die);
    BackgroundWorkerUnblockSignals();
    BackgroundWorkerInitializeConnection(database_name, NULL, 0);
}

static void run_through_spi(const char *statement) {
    SetCurrentStatementStartTimestamp();
    StartTransactionCommand();
    SPI_connect();
    PushActiveSnapshot(GetTransactionSnapshot());
    pgstat_report_activity(STATE_RUNNING, statement);
    SPI_execute(statement, false, 0);
    SPI_finish();
    PopActiveSnapshot();
    CommitTransactionCommand();
    pgstat_report_activity(STATE_IDLE, NULL);
}

static void run_through_libpq(const char *statement) {
    char *host = psprintf("/proc/self/cwd/%s", Unix_socket_directories), *port = psprintf("%d", PostPortNumber);
    /* The parameters of connection_string override those before it. */
    const char *keywords[] = {"host", "port", "user", "application_name", "dbname", NULL};
    const char *values[] = {host, port, "postgres", "job_worker", connection_string, NULL};
    PGconn *connection;

    load_external_function("libpqwalreceiver", "_PG_init", true, NULL);
    connection = LIBPQ(PQconnectdbParams)(keywords, values, true);
    if (LIBPQ(PQstatus)(connection) == CONNECTION_OK)
        LIBPQ(PQclear)(LIBPQ(PQexec)(connection, statement));
    if (*LIBPQ(PQerrorMessage)(connection))
        elog(LOG, "job_worker.statement failed: %s", LIBPQ(PQerrorMessage)(connection));
    LIBPQ(PQfinish)(connection);
    pfree(host);
    pfree(port);
}

static void run_through_dynamic_worker(const char *statement) {
    BackgroundWorker worker = build_worker("run_single_job", BGW_NEVER_RESTART);
    BackgroundWorkerHandle *handle;

    worker.bgw_notify_pid = MyProcPid;
    if (strlcpy(worker.bgw_extra, statement, BGW_EXTRALEN) >= BGW_EXTRALEN)
        elog(ERROR, "statement has %zu bytes, expected fewer than %d", strlen(statement), BGW_EXTRALEN);
    if (!RegisterDynamicBackgroundWorker(&worker, &handle))
        elog(ERROR, "max_worker_processes leaves no slot for job_worker");
    WaitForBackgroundWorkerShutdown(handle);
    pfree(handle);
}

PGDLLEXPORT void run_single_job(Datum argument) {
    initialize_worker();
    run_through_spi(MyBgworkerEntry->bgw_extra);
}

PGDLLEXPORT void run_scheduler(Datum argument) {
    static void (*const runners[])(const char *) = {
        [MODE_SPI] = run_through_spi, [MODE_LIBPQ] = run_through_libpq, [MODE_DYNAMIC] = run_through_dynamic_worker};

    initialize_worker();
    for (;;) {
        CHECK_FOR_INTERRUPTS();
        if (ConfigReloadPending) {
            ConfigReloadPending = false;
            ProcessConfigFile(PGC_SIGHUP);
        }
        if (*job_statement)
            runners[mode](job_statement);
        WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, interval_ms, PG_WAIT_EXTENSION);
        ResetLatch(MyLatch);
    }
}

PG_FUNCTION_INFO_V1(run_in_worker);
Datum run_in_worker(PG_FUNCTION_ARGS) {
    run_through_dynamic_worker(text_to_cstring(PG_GETARG_TEXT_PP(0)));
    PG_RETURN_VOID();
}

void _PG_init(void) {
    BackgroundWorker worker = build_worker("run_scheduler", 1);

    DefineCustomStringVariable("job_worker.statement", "", NULL, &job_statement, "", PGC_SIGHUP, 0, NULL, NULL, NULL);
    DefineCustomStringVariable(
        "job_worker.database", "", NULL, &database_name, "postgres", PGC_SIGHUP, 0, NULL, NULL, NULL);
    DefineCustomStringVariable(
        "job_worker.connection", "", NULL, &connection_string, "dbname=postgres", PGC_SIGHUP, 0, NULL, NULL, NULL);
    DefineCustomIntVariable(
        "job_worker.interval", "", NULL, &interval_ms, 100, 1, INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, NULL, NULL, NULL);
    DefineCustomEnumVariable("job_worker.mode", "", NULL, &mode, MODE_SPI, mode_names, PGC_SIGHUP, 0, NULL, NULL, NULL);
    if (process_shared_preload_libraries_in_progress)
        RegisterBackgroundWorker(&worker);
}
