package segmentlog

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants and structures of linux/io_uring.h.
const (
	ringOperationWritev = 2
	ringOperationFsync  = 3
	ringFsyncDataOnly   = 1 << 0 // IORING_FSYNC_DATASYNC
	ringFlagLink        = 1 << 2 // IOSQE_IO_LINK: the next request starts only if this one succeeds completely.
	ringFlagAsync       = 1 << 4 // IOSQE_ASYNC: the submitting thread never waits for the file system.
	// ringFeatureNativeWorkers (Linux 5.12) makes the workers threads of this process, so none
	// outlives its directory lock. It implies IORING_FEAT_SINGLE_MMAP.
	ringFeatureNativeWorkers = 1 << 9
	ringRequestsOffset       = 0x10000000
)

type ringParameters struct {
	requestCount, completionCount uint32
	_                             [3]uint32
	features                      uint32
	_                             [4]uint32
	submissions                   struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	completions                   struct{ head, tail, _, _, _, array, _, _, _, _ uint32 }
}

type ringRequest struct {
	operation, flags       uint8
	_                      uint16
	descriptor             int32
	offset, address        uint64
	length, operationFlags uint32
	id                     uint64
	_                      [3]uint64
}

type ringCompletion struct {
	id     uint64
	result int32
	_      uint32
}

// ringLength is the number of requests in one submission: a write and a sync.
const ringLength = 2

// ring is an io_uring instance. Its caller waits in Go's poller, whereas a blocking call makes the
// runtime's monitor thread poll for it and move its processor to another thread (journal/background-cost.md).
type ring struct {
	file                       *os.File
	parameters                 ringParameters
	queueMemory, requestMemory []byte
	vectors                    []unix.Iovec // Keeps the buffers alive and off the stack while the kernel reads them.
}

// openRing returns nil if the kernel or a sandbox does not offer io_uring.
func openRing() *ring {
	r := &ring{}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringLength, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil
	}
	err := unix.SetNonblock(int(descriptor), true)
	r.file = os.NewFile(descriptor, "io_uring")
	mapMemory := func(offset int64, size uintptr) []byte {
		memory, mapErr := unix.Mmap(int(descriptor), offset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		err = cmp.Or(err, mapErr)
		return memory
	}
	r.queueMemory = mapMemory(0, uintptr(r.parameters.submissions.array)+unsafe.Sizeof([ringLength]uint32{}))
	r.requestMemory = mapMemory(ringRequestsOffset, unsafe.Sizeof([ringLength]ringRequest{}))
	// A file without deadlines is not in Go's poller.
	if err != nil || r.parameters.features&ringFeatureNativeWorkers == 0 || r.file.SetDeadline(time.Time{}) != nil {
		r.Close()
		return nil
	}
	*getField[[ringLength]uint32](r.queueMemory, r.parameters.submissions.array) = [...]uint32{0, 1}
	return r
}

func getField[T any](memory []byte, offset uint32) *T { return (*T)(unsafe.Pointer(&memory[offset])) }

// writeAndSync is pwritev and fdatasync. After an error other than io.ErrShortWrite, r must not be used again.
func (r *ring) writeAndSync(descriptor int, buffers [][]byte, offset int64) error {
	r.vectors = make([]unix.Iovec, len(buffers))
	for index, buffer := range buffers {
		r.vectors[index].Base = unsafe.SliceData(buffer)
		r.vectors[index].SetLen(len(buffer))
	}
	results, err := r.runRequests([...]ringRequest{
		{
			id: 0, operation: ringOperationWritev, flags: ringFlagLink | ringFlagAsync, descriptor: int32(descriptor),
			offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(&r.vectors[0]))), length: uint32(len(buffers)),
		},
		{id: 1, operation: ringOperationFsync, descriptor: int32(descriptor), operationFlags: ringFsyncDataOnly},
	})
	if err != nil {
		return err
	}
	r.vectors = nil
	switch {
	case results[0] < 0:
		return os.NewSyscallError("pwritev", syscall.Errno(-results[0]))
	case int(results[0]) < countBytes(buffers) && (results[1] == 0 || results[1] == -int32(unix.ECANCELED)):
		return io.ErrShortWrite
	case results[1] < 0:
		return os.NewSyscallError("fdatasync", syscall.Errno(-results[1]))
	}
	return nil
}

// runRequests returns the results by ID, once all requests have completed.
func (r *ring) runRequests(requests [ringLength]ringRequest) (results [ringLength]int32, err error) {
	submissions, completions := &r.parameters.submissions, &r.parameters.completions
	*getField[[ringLength]ringRequest](r.requestMemory, 0) = requests
	tail := getField[atomic.Uint32](r.queueMemory, submissions.tail).Add(ringLength)
	// Each request has one completion, so these two count the same requests.
	startedCount := getField[atomic.Uint32](r.queueMemory, submissions.head)
	completedCount := getField[atomic.Uint32](r.queueMemory, completions.tail)
	raw, _ := r.file.SyscallConn() // It fails only for a nil file.
	var errno syscall.Errno
	err = raw.Control(func(descriptor uintptr) {
		_, _, errno = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, descriptor, ringLength, 0, 0, 0, 0)
	})
	if err = cmp.Or(err, raw.Read(func(uintptr) (isDone bool) { return completedCount.Load() == startedCount.Load() })); err != nil {
		return results, err
	}
	if startedCount.Load() != tail {
		return results, os.NewSyscallError("io_uring_enter", cmp.Or(errno, unix.EAGAIN))
	}
	queue := unsafe.Slice(getField[ringCompletion](r.queueMemory, completions.array), r.parameters.completionCount)
	for position := tail - ringLength; position != tail; position++ {
		completion := queue[position%uint32(len(queue))]
		results[completion.id] = completion.result
	}
	getField[atomic.Uint32](r.queueMemory, completions.head).Store(tail)
	return results, nil
}

// Close must not run concurrently with writeAndSync.
func (r *ring) Close() {
	_ = errors.Join(unix.Munmap(r.queueMemory), unix.Munmap(r.requestMemory), r.file.Close()) // Only a missing mapping fails.
}
