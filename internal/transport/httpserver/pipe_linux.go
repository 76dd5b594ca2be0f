package httpserver

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

const (
	// pipeBufferSize is the largest write that a Unix socket keeps in contiguous pages. splice gives a TCP socket 16
	// pipe buffers at a time, and those of a file or of a write to the pipe have only one page (journal/plain-write-path.md).
	pipeBufferSize = 32 << 10
	// pipeBufferCount is the capacity of each pipe. It counts against fs.pipe-user-pages-soft, whose default is 16,384.
	pipeBufferCount = 64
)

// pipe has the descriptors of a non-blocking pipe.
type pipe struct{ reader, writer int }

func openPipe() (pipe, error) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_NONBLOCK|unix.O_CLOEXEC); err != nil {
		return pipe{}, fmt.Errorf("create a pipe: %w", err)
	}
	opened := pipe{descriptors[0], descriptors[1]}
	if _, err := unix.FcntlInt(uintptr(opened.reader), unix.F_SETPIPE_SZ, pipeBufferCount*os.Getpagesize()); err != nil {
		closeDescriptors(descriptors[:]...)
		return pipe{}, fmt.Errorf("enlarge a pipe to %d buffers: %w", pipeBufferCount, err)
	}
	return opened, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
}

// spliceBytes moves size bytes, or fails. It never blocks, so it bypasses the scheduler as package rawsocket does.
func spliceBytes(source, destination, size int) (movedSize int, errno unix.Errno) {
	for movedSize < size {
		result, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(source), 0, uintptr(destination), 0, uintptr(size-movedSize), unix.SPLICE_F_NONBLOCK)
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return movedSize, errno
		case result == 0:
			return movedSize, unix.ENODATA
		default:
			movedSize += int(result)
		}
	}
	return movedSize, 0
}

// bodyPart is a pipe with the bytes of a body from start to end. It is never read, only duplicated.
type bodyPart struct{ reader, start, end int }

func closeParts(parts []bodyPart) {
	for _, part := range parts {
		closeDescriptors(part.reader)
	}
}

// copyToPipes returns the consecutive parts of body, or nil if it needs over maxPartCount or a system limit prevents one.
func copyToPipes(body []byte, maxPartCount int) (parts []bodyPart) {
	for start := 0; len(parts) < maxPartCount; {
		part, err := copyToPipe(body, start)
		if err != nil {
			break
		}
		if parts, start = append(parts, part), part.end; start == len(body) {
			return parts
		}
	}
	closeParts(parts)
	return nil
}

// copyToPipe copies body from start until it ends or the pipe is full. With fragmented memory, a pipe holds less.
func copyToPipe(body []byte, start int) (bodyPart, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return bodyPart{}, fmt.Errorf("create a socket pair: %w", err)
	}
	defer closeDescriptors(sockets[:]...)
	filled, err := openPipe()
	if err != nil {
		return bodyPart{}, err
	}
	defer closeDescriptors(filled.writer)
	part := bodyPart{filled.reader, start, start}
	var errno unix.Errno
	for size := 0; part.end < len(body) && errno == 0; part.end += size {
		buffer := body[part.end:min(part.end+pipeBufferSize, len(body))]
		if size, errno = rawsocket.TransferBytes(unix.SYS_SENDTO, uintptr(sockets[0]), buffer, 0); errno == 0 {
			size, errno = spliceBytes(sockets[1], filled.writer, size)
		}
	}
	if part.end == start {
		closeDescriptors(part.reader)
		return bodyPart{}, fmt.Errorf("copy a body from offset %d to a pipe: %w", start, errno)
	}
	return part, nil
}

// scratchPipe takes the duplicate of a bodyPart that a socket consumes. It is empty between calls of sendPart,
// so a blocked connection holds none.
type scratchPipe struct {
	pipe
	nullDevice int
}

func openScratchPipe() (scratchPipe, error) {
	nullDevice, err := unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return scratchPipe{}, fmt.Errorf("open %s: %w", os.DevNull, err)
	}
	opened, err := openPipe()
	if err != nil {
		closeDescriptors(nullDevice)
	}
	return scratchPipe{opened, nullDevice}, err
}

func (p scratchPipe) Close() { closeDescriptors(p.reader, p.writer, p.nullDevice) }

// sendPart sends part from the body's offset until it ends or socket fails with errno. Unless isReusable, the caller must close p.
func (p scratchPipe) sendPart(socket int, part bodyPart, offset int) (sentSize int, errno unix.Errno, isReusable bool) {
	size, _, _ := unix.RawSyscall6(unix.SYS_TEE, uintptr(part.reader), uintptr(p.writer), uintptr(part.end-part.start), unix.SPLICE_F_NONBLOCK, 0, 0)
	if int(size) != part.end-part.start || !p.discardBytes(offset-part.start) {
		return 0, 0, false
	}
	sentSize, errno = spliceBytes(p.reader, socket, part.end-offset)
	return sentSize, errno, p.discardBytes(part.end - offset - sentSize)
}

func (p scratchPipe) discardBytes(size int) (isComplete bool) {
	_, errno := spliceBytes(p.reader, p.nullDevice, size)
	return errno == 0
}
