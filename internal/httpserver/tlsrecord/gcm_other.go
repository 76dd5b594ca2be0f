//go:build !amd64 || purego

package tlsrecord

const unsupportedMessage = "tlsrecord is used although IsSupported is false"

// IsSupported reports whether NewSealer may be called.
func IsSupported() bool { return false }

func expandKey(*[11][16]byte, *[16]byte)                      { panic(unsupportedMessage) }
func multiplyInto(_, _ *fieldElement)                         { panic(unsupportedMessage) }
func sealChunks(*vectorKeys, *vectorState, *byte, *byte, int) { panic(unsupportedMessage) }
