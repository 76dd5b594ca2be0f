package linksim

import "io"

// PlaintextWrapper is implemented by emulated connections. A TLS layer above one must send its
// plaintext through WrapPlaintext's result, because ciphertext does not show synthetic bodies.
type PlaintextWrapper interface {
	// WrapPlaintext returns a writer that is not safe for concurrent use. Each write to encryptor
	// must reach the connection before it returns.
	WrapPlaintext(encryptor io.Writer) io.Writer
}

// plaintextWriter encrypts each span by itself. Headers and the pieces of a slow body thus have
// records of their own, as they would at full size.
type plaintextWriter struct {
	conn      *conn
	encryptor io.Writer
}

func (c *conn) WrapPlaintext(encryptor io.Writer) io.Writer {
	c.emulator.mu.Lock()
	defer c.emulator.mu.Unlock()
	// The handshake may have left the start of a marker in the scanner.
	c.sender.isEncrypted, c.sender.scanner = true, bodyScanner{}
	if c.batchedSocket != nil {
		return encryptor
	}
	return plaintextWriter{conn: c, encryptor: encryptor}
}

func (w plaintextWriter) Write(plaintext []byte) (length int, err error) {
	emulator, sender := w.conn.emulator, &w.conn.sender
	for length < len(plaintext) && err == nil {
		emulator.mu.Lock()
		span := sender.scanChunk(plaintext[length:])
		sender.unsentPlaintext = span
		emulator.mu.Unlock()
		var writtenLength int
		writtenLength, err = w.encryptor.Write(plaintext[length : length+span.length])
		length += writtenLength
	}
	return length, err
}

// chargeCiphertext returns the size of ciphertext, plus its share of what the plaintext that is
// being written is charged beyond its real size.
func (s *sender) chargeCiphertext(ciphertext []byte) span {
	charged := span{length: len(ciphertext), charge: int64(len(ciphertext))}
	if plaintext := &s.unsentPlaintext; plaintext.length > 0 {
		length := min(len(ciphertext), plaintext.length)
		charge := plaintext.charge * int64(length) / int64(plaintext.length)
		plaintext.length -= length
		plaintext.charge -= charge
		charged.charge += charge - int64(length)
	}
	return charged
}
