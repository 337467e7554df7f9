package callkernel

import "github.com/gulmarfreight/callkernel/internal/base"

// The kernel's error codes. Each has a sentinel of the same name below.
const (
	CodeInvalidArgument     = base.CodeInvalidArgument
	CodePayloadTooLarge     = base.CodePayloadTooLarge
	CodeInvalidPayload      = base.CodeInvalidPayload
	CodeUnknownService      = base.CodeUnknownService
	CodeUnknownMethod       = base.CodeUnknownMethod
	CodeUnknownCall         = base.CodeUnknownCall
	CodeExpired             = base.CodeExpired
	CodeWrongShard          = base.CodeWrongShard
	CodePermissionDenied    = base.CodePermissionDenied
	CodeDraining            = base.CodeDraining
	CodeBacklogFull         = base.CodeBacklogFull
	CodeIdempotencyConflict = base.CodeIdempotencyConflict
	CodeCallFinished        = base.CodeCallFinished
	CodeTooManySignals      = base.CodeTooManySignals
	CodeUnknownCallback     = base.CodeUnknownCallback
	CodeCallbackClosed      = base.CodeCallbackClosed
	CodeDeadlock            = base.CodeDeadlock
	CodeRedriveRefused      = base.CodeRedriveRefused
	CodeTerminated          = base.CodeTerminated
	CodeCancelled           = base.CodeCancelled
	CodeDeadlineExceeded    = base.CodeDeadlineExceeded
	CodeInDoubt             = base.CodeInDoubt
	CodeResolved            = base.CodeResolved
	CodeHandlerFailed       = base.CodeHandlerFailed
	CodePanic               = base.CodePanic
	CodeProcessCrashed      = base.CodeProcessCrashed
	CodeAttemptTimeout      = base.CodeAttemptTimeout
	CodeAttemptEnded        = base.CodeAttemptEnded
	CodeSuspended           = base.CodeSuspended
	CodeInTransaction       = base.CodeInTransaction
	CodeTransactionAborted  = base.CodeTransactionAborted
	CodeTransactionTooLarge = base.CodeTransactionTooLarge
	CodeNotReady            = base.CodeNotReady
	CodeUnresponsive        = base.CodeUnresponsive
	CodeStatementDenied     = base.CodeStatementDenied
	CodeDatabaseLocked      = base.CodeDatabaseLocked
	CodeWrongDatabase       = base.CodeWrongDatabase
	CodeUnsupportedVersion  = base.CodeUnsupportedVersion
	CodeDiskFull            = base.CodeDiskFull
	CodeSyncFailed          = base.CodeSyncFailed
	CodeStorageFailed       = base.CodeStorageFailed
	CodeCorrupt             = base.CodeCorrupt
	CodeFenced              = base.CodeFenced
	CodeStopped             = base.CodeStopped
	CodeMoved               = base.CodeMoved
	CodeCommitUnknown       = base.CodeCommitUnknown
	CodeReplicasNeeded      = base.CodeReplicasNeeded
	CodeUnaccounted         = base.CodeUnaccounted
)

// Sentinels for errors.Is, which compares codes.
var (
	// ErrInvalidArgument means that an argument, option or configuration value is not valid.
	ErrInvalidArgument = newSentinel(CodeInvalidArgument)
	// ErrPayloadTooLarge means that an encoded or decoded payload, progress text or metadata exceeds its limit.
	ErrPayloadTooLarge = newSentinel(CodePayloadTooLarge)
	// ErrInvalidPayload means that the codec could not encode or decode a payload.
	ErrInvalidPayload = newSentinel(CodeInvalidPayload)
	// ErrUnknownService means that the directory has no instance of the service that may run the call.
	ErrUnknownService = newSentinel(CodeUnknownService)
	// ErrUnknownMethod means that the callee has no handler for the method.
	ErrUnknownMethod = newSentinel(CodeUnknownMethod)
	// ErrUnknownCall means that this instance never committed a call or cancel with that id. A [Node] asks only the
	// instances that its directory lists.
	ErrUnknownCall = newSentinel(CodeUnknownCall)
	// ErrExpired means that the call has finished and its retention has ended, or that it is done and its response was purged.
	ErrExpired = newSentinel(CodeExpired)
	// ErrWrongShard means that the callee does not own the shard of the routing key: the caller has another directory, and lacks the lock.
	ErrWrongShard = newSentinel(CodeWrongShard)
	// ErrPermissionDenied means that the method does not allow the caller's service.
	ErrPermissionDenied = newSentinel(CodePermissionDenied)
	// ErrDraining means that the callee is draining or shutting down, so the call waits for another instance.
	ErrDraining = newSentinel(CodeDraining)
	// ErrBacklogFull means that Config.MaxBacklogCalls calls already wait for the service.
	ErrBacklogFull = newSentinel(CodeBacklogFull)
	// ErrIdempotencyConflict means that the idempotency key was used with another request.
	ErrIdempotencyConflict = newSentinel(CodeIdempotencyConflict)
	// ErrCallFinished means that a call has a final state, so that a signal was not sent or its run was not terminated.
	ErrCallFinished = newSentinel(CodeCallFinished)
	// ErrTooManySignals means that the call has already been sent 10,000 signals.
	ErrTooManySignals = newSentinel(CodeTooManySignals)
	// ErrUnknownCallback means that the service has not issued a token for that [Callback], or no longer remembers it.
	ErrUnknownCallback = newSentinel(CodeUnknownCallback)
	// ErrCallbackClosed means that the wait or the run of a callback has ended without its completion.
	ErrCallbackClosed = newSentinel(CodeCallbackClosed)
	// ErrDeadlock means that a call was part of a cycle of waits through an ordering key, so the kernel failed it.
	ErrDeadlock = newSentinel(CodeDeadlock)
	// ErrRedriveRefused means that the handler of a re-drive was not started, because it might have repeated an effect.
	ErrRedriveRefused = newSentinel(CodeRedriveRefused)
	// ErrTerminated means that an operator has failed the call, or a child whose error its handler returned; see [Kernel.TerminateRun].
	ErrTerminated = newSentinel(CodeTerminated)
	// ErrCancelled means that a cancel stopped the call.
	ErrCancelled = newSentinel(CodeCancelled)
	// ErrDeadlineExceeded means that the deadline stopped the call. It also matches ErrCancelled.
	ErrDeadlineExceeded = newSentinel(CodeDeadlineExceeded)
	// ErrInDoubt means that the call's outcome was lost with a disk, and it may have taken effect.
	ErrInDoubt = newSentinel(CodeInDoubt)
	// ErrResolved means that an operator resolved a call that was in doubt as failed.
	ErrResolved = newSentinel(CodeResolved)
	// ErrHandlerFailed means that a handler or hook returned an error without a code, or passed on
	// one that would misstate the outcome of its own call, such as a child's ErrCancelled.
	ErrHandlerFailed = newSentinel(CodeHandlerFailed)
	// ErrPanic means that a handler, hook or transaction function panicked or called runtime.Goexit.
	ErrPanic = newSentinel(CodePanic)
	// ErrProcessCrashed means that the handler or hook repeatedly ended its process.
	ErrProcessCrashed = newSentinel(CodeProcessCrashed)
	// ErrAttemptTimeout means that an attempt exceeded the method's attempt timeout.
	ErrAttemptTimeout = newSentinel(CodeAttemptTimeout)
	// ErrAttemptEnded means that the attempt is no longer current, and a later one continues the run.
	ErrAttemptEnded = newSentinel(CodeAttemptEnded)
	// ErrSuspended means that an open run does not fit the deployed code. It continues once code that fits runs.
	ErrSuspended = newSentinel(CodeSuspended)
	// ErrInTransaction means that a method that waits for the writer was called inside a transaction function.
	ErrInTransaction = newSentinel(CodeInTransaction)
	// ErrTransactionAborted means that a statement made SQLite roll back, as INSERT OR ROLLBACK does,
	// or that another program held the database's write lock for 2 seconds.
	ErrTransactionAborted = newSentinel(CodeTransactionAborted)
	// ErrTransactionTooLarge means that one transaction function added more than 100,000 calls, signals and timers, or
	// more than 256 MiB of payloads, or changed more than 256 MiB of the database outside [Kernel.Migrate]. Pages count as they leave
	// the cache of Config.CacheBytes. After too many, the function is rolled back alone, and a handler is not retried.
	ErrTransactionTooLarge = newSentinel(CodeTransactionTooLarge)
	// ErrNotReady is the result of [Node.CheckReady] while the next node of the service must not stop.
	ErrNotReady = newSentinel(CodeNotReady)
	// ErrUnresponsive means that the writer is blocked, usually by a transaction function that does not return.
	ErrUnresponsive = newSentinel(CodeUnresponsive)
	// ErrStatementDenied means that the operation is not allowed on this Tx.
	ErrStatementDenied = newSentinel(CodeStatementDenied)
	// ErrDatabaseLocked means that another kernel has the database open.
	ErrDatabaseLocked = newSentinel(CodeDatabaseLocked)
	// ErrWrongDatabase means that the database belongs to another instance.
	ErrWrongDatabase = newSentinel(CodeWrongDatabase)
	// ErrUnsupportedVersion means that a newer release wrote the database, or a peer has no common wire version.
	ErrUnsupportedVersion = newSentinel(CodeUnsupportedVersion)
	// ErrDiskFull means that the transaction was not committed for lack of space. Work resumes when space returns.
	ErrDiskFull = newSentinel(CodeDiskFull)
	// ErrSyncFailed means that a commit may or may not be on disk. The kernel has stopped, unless the error is also [ErrCommitUnknown].
	ErrSyncFailed = newSentinel(CodeSyncFailed)
	// ErrStorageFailed means that reading or writing the database failed, and the kernel has stopped.
	ErrStorageFailed = newSentinel(CodeStorageFailed)
	// ErrCorrupt means that the database is damaged. A single copy stops if its writer has met the damage, and a replica is replaced.
	ErrCorrupt = newSentinel(CodeCorrupt)
	// ErrFenced means that the database has lost commits, or is a copy that peers have not confirmed yet.
	ErrFenced = newSentinel(CodeFenced)
	// ErrStopped means that the kernel has stopped.
	ErrStopped = newSentinel(CodeStopped)
	// ErrMoved means that the kernel has stopped because another node runs its instance. The operation committed nothing.
	ErrMoved = newSentinel(CodeMoved)
	// ErrCommitUnknown means that the context ended or the kernel stopped while a commit had no majority of the
	// replicas or was blocked, so it may or may not take effect. It also matches ErrSyncFailed.
	// A request of a Node also ends with it if the instance of its call leaves the directory meanwhile.
	ErrCommitUnknown = newSentinel(CodeCommitUnknown)
	// ErrReplicasNeeded means that a node has shut down with replicas that the other nodes cannot do without. Nothing is lost
	// as long as it starts again with its data directory.
	ErrReplicasNeeded = newSentinel(CodeReplicasNeeded)
	// ErrUnaccounted means that a recovery has ended, but that its report may lack lost effects; see [UnaccountedPeriod].
	ErrUnaccounted = newSentinel(CodeUnaccounted)
)
