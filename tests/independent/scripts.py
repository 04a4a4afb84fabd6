"""What a stream's ends do, in the form that stream.py plays. A script is the phone's part, then the server's."""


def part(bursts=(), ending="close", deaf_s=0):
    return {"bursts": [(round(pause, 3), size) for pause, size in bursts], "ending": ending, "deaf_s": deaf_s}


class Scripts:
    """Draws scripts that take about `seconds` at most."""

    def __init__(self, draw, seconds):
        self.draw, self.seconds = draw, seconds

    def bulk(self):
        """As fast as TCP can, from a moment at which the connection may be new or settled."""
        return [(self.draw.choice([0, 1.5]), self.draw.randrange(100_000, 2_000_000))]

    def paced(self):
        return [(self.draw.uniform(0, 0.4), self.draw.choice([1, 100, 1400, 12_000]))
                for _ in range(int(self.draw.uniform(1, min(self.seconds, 12)) / 0.2))]

    def rare(self):
        return [(self.draw.uniform(0, self.seconds / 3), self.draw.choice([30, 5000])) for _ in range(3)]

    def any_pace(self):
        return self.draw.choice([self.bulk, self.paced, self.paced, self.rare])()

    def upload(self):
        return part(self.bulk()), part(ending="hold", deaf_s=self.draw.choice([0, 0, 3]))

    def download(self):
        return part(ending="hold", deaf_s=self.draw.choice([0, 0, 3])), part(self.bulk())

    def duplex(self):
        return part(self.any_pace()), part(self.any_pace())

    def pushed(self):
        return part(ending="hold"), part(self.rare())

    def half_closed_by_phone(self):
        return part(), part(self.any_pace())

    def half_closed_by_server(self):
        return part(self.any_pace()), part()

    def quitter_and_survivor(self, ending):
        """One end quits, at rest or with bytes in flight. The other is silent, or sends until it is told."""
        quitter = part([*self.any_pace(), (self.draw.choice([0, 1]), 0)], ending)
        return quitter, part(self.draw.choice([[], [(0.5, 50)] * int(2 * self.seconds + 60)]), "hold")

    def aborted_by_server(self):
        return self.quitter_and_survivor("abort")[::-1]

    def aborted_by_phone(self):
        return self.quitter_and_survivor("abort")

    def vanishing(self):
        return self.quitter_and_survivor("vanish")


MANNERS = ["upload", "download", "duplex", "pushed", "half_closed_by_phone", "half_closed_by_server",
           "aborted_by_server", "aborted_by_phone", "vanishing"]
