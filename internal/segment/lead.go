package segment

import "time"

// MaxSaveLead is how far saves may run ahead of the declared bitrate before viewers have confirmed
// their delivery. It absorbs upload jitter.
const MaxSaveLead = time.Second
