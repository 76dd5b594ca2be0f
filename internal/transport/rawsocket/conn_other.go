//go:build !linux

package rawsocket

// WriteAvailable leaves all of data to Write.
func (c *Conn) WriteAvailable([]byte) int { return 0 }
