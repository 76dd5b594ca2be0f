package realnet

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// runAndRestoreNamespace pins the goroutine to its thread while action changes the thread's
// namespace. The thread must survive, because its exit would kill the children that it started.
func runAndRestoreNamespace(action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer original.Close()
	err = action()
	if restoreErr := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); restoreErr != nil && err == nil {
		panic(fmt.Sprintf("restore the network namespace of a thread: %v", restoreErr))
	}
	return err
}

func createNamespace() (file *os.File, err error) {
	err = runAndRestoreNamespace(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		file, err = os.Open(threadNamespacePath)
		return err
	})
	return file, err
}

func runInNamespace(namespace *os.File, action func() error) error {
	return runAndRestoreNamespace(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return action()
	})
}

// openTunnelQueue adds a non-blocking queue to the TUN device name, which it creates if needed.
func openTunnelQueue(namespace *os.File, name string) (descriptor int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE | unix.IFF_VNET_HDR)
	err = runInNamespace(namespace, func() error {
		if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
			return fmt.Errorf("open /dev/net/tun: %w", err)
		}
		if err := errors.Join(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
			unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)); err != nil {
			unix.Close(descriptor)
			return fmt.Errorf("create TUN device %s: %w", name, err)
		}
		return nil
	})
	return descriptor, err
}

// sleepPrecisely has a finer resolution than Go's timers. A signal ends it early.
func sleepPrecisely(duration time.Duration) {
	timespec := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timespec, nil)
}

// runWithHighPriority keeps the threads that action wakes from preempting it. If the kernel refuses
// the priority, ForwarderStatistics shows the effect. A real-time policy is unsuitable: during garbage
// collection such a thread can spin while it waits for a thread that it has preempted.
func runWithHighPriority(action func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: -20, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	action()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0)
}
